{{- range $class, $names := .Values.vaultClasses }}
{{- $role := required "only a party that runs vaults sets vaultClasses" (include "tapseal.roles" $ | fromYaml).vault }}
{{- range $names }}
{{- $number := trimPrefix "vault-" . | atoi }}
{{- if or (ne . (printf "vault-%d" $number)) (ge $number (add $role.first $role.count)) }}
  {{- fail (printf "vaultClasses names %q, which is not one of the vaults" .) }}
{{- end }}
---
# The StatefulSet finds this disk by its name, and its pod then goes where the disk can be made.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: data-{{ . }}
  labels: {{- include "tapseal.labels" "vault" | nindent 4 }}
  annotations: {helm.sh/resource-policy: keep}
spec: {{- include "tapseal.claim" (dict "storage" $role.storage "storageClass" $class) | nindent 2 }}
{{- end }}
{{- end }}
