apiVersion: v2
name: tapseal
description: One party's nodes of a Tapseal inspection
home: https://github.com/tapseal/tapseal
version: 0.1.0-dev
appVersion: 0.1.0-dev
kubeVersion: ">=1.31.0-0" # the first in which numbering a StatefulSet's pods from any ordinal is stable
