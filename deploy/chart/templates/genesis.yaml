{{- /*
A replica that has lost its disk must start empty: a second genesis could give an epoch a second root. So the genesis is
never an init container, and no replica runs while "genesis" is set, which means that nobody can leave it set by mistake.
*/}}
{{- if .Values.genesis }}
{{- $role := required "only a party that runs a replica sets genesis" (include "tapseal.roles" . | fromYaml).replica }}
{{- if .Release.IsUpgrade }}
  {{- fail "the genesis is written once, in the first install: upgrade with --set genesis=false" }}
{{- end }}
{{- range $number := untilStep (int $role.first) (int (add $role.first $role.count)) 1 }}
---
# The StatefulSet later finds this disk by its name.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: data-replica-{{ $number }}
  labels: {{- include "tapseal.labels" "replica" | nindent 4 }}
  annotations: {helm.sh/resource-policy: keep}
spec: {{- include "tapseal.claim" $role | nindent 2 }}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: genesis-replica-{{ $number }}
  labels: {{- include "tapseal.labels" "genesis" | nindent 4 }}
spec:
  backoffLimit: 0
  template:
    spec:
      restartPolicy: Never
      {{- include "tapseal.pod" (list $ $role) | nindent 6 }}
        - {name: data, persistentVolumeClaim: {claimName: data-replica-{{ $number }}}}
      containers:
        - name: genesis
          image: {{ include "tapseal.image" (list $ "tapseal") }}
          args:
            - genesis
            {{- include "tapseal.files" . | nindent 12 }}
          env:
            - {name: NODE, value: replica-{{ $number }}}
          resources: {{ include "tapseal.resources" $role }}
          {{- include "tapseal.container" "$(NODE)" | nindent 10 }}
{{- end }}
{{- end }}
