{{- /* Nodes are not interchangeable, so each has its own Service: NAME for its "addr", and NAME-public for its "public" address. */}}
{{- range $name, $role := include "tapseal.roles" . | fromYaml }}
{{- range $number := untilStep (int $role.first) (int (add $role.first $role.count)) 1 }}
{{- $node := printf "%s-%d" $name $number }}
{{- range $service, $port := dict $node $role.port (print $node "-public") $role.publicPort }}
{{- if int $port }}
{{- $own := get $.Values.services $service | default dict }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $service }}
  labels: {{- include "tapseal.labels" $name | nindent 4 }}
  annotations: {{ toJson ($own.annotations | default dict) }}
spec:
  selector:
    statefulset.kubernetes.io/pod-name: {{ $node }}
  ports:
    - port: {{ $port }}
  # Vaults, replicas and checkers must be reached in order to become ready, and the console matters most when all is not
  # well. So only a tap's clients go by readiness.
  publishNotReadyAddresses: {{ not (and (eq $name "tap") (ne $service $node)) }}
  {{- with $own.spec }}
  {{- toYaml . | nindent 2 }}
  {{- end }}
{{- end }}
{{- end }}
{{- end }}
{{- end }}
