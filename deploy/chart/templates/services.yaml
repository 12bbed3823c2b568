{{- /*
Nodes are not interchangeable, so each has a Service of its own name. It has all the node's ports, since a line in the list
of hosts gives a node one address. NAME-public has only the port for clients, for a party that exposes that one alone.
*/}}
{{- range $name, $role := include "tapseal.roles" . | fromYaml }}
{{- range $number := untilStep (int $role.first) (int (add $role.first $role.count)) 1 }}
{{- $node := printf "%s-%d" $name $number }}
{{- $public := ternary (list (dict "name" "public" "port" (int $role.publicPort))) list (lt 0 (int $role.publicPort)) }}
{{- $addr := ternary (list (dict "name" "addr" "port" (int $role.port))) list (lt 0 (int $role.port)) }}
{{- range $service, $ports := dict $node (concat $addr $public) (print $node "-public") $public }}
{{- if $ports }}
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
  ports: {{ toJson $ports }}
  # A Service has one pod, so to leave that out would only make its address dark. Vaults, replicas and checkers must be
  # reached in order to become ready. A tap that drains still serves, and one that cannot must say so itself, to probes too.
  publishNotReadyAddresses: true
  {{- with $own.spec }}
  {{- toYaml . | nindent 2 }}
  {{- end }}
{{- end }}
{{- end }}
{{- end }}
{{- end }}
