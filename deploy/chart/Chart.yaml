apiVersion: v2
name: tapseal
description: One party's nodes of a Tapseal inspection
home: https://github.com/tapseal/tapseal
version: 0.3.0
appVersion: 0.3.0
kubeVersion: ">=1.31.0-0" # the first in which numbering a StatefulSet's pods from any ordinal is stable
