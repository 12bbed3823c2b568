{{- if not (include "tapseal.roles" . | fromYaml) }}
  {{- fail "say which nodes this party runs, as in --set roles.replica.count=1" }}
{{- end }}
# A new copy restarts no pod, because running nodes learn of amendments by themselves.
apiVersion: v1
kind: ConfigMap
metadata:
  name: tapseal-accord
data:
  accord.toml: {{ required "give the accord, with --set-file accord=accord.toml" .Values.accord | toJson }}
