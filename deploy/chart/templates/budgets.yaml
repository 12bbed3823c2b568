{{- /*
A drain may take one node of a role, and only while all the others are ready. Vaults in racks are the exception. A vault's
disk stays in its zone, so the vault stays down for as long as its rack is drained, and the rest of the rack must be able
to follow. The stored data bears the loss of any three such vaults, or of one whole rack. A budget can count but cannot tell
racks apart, and Kubernetes evicts no pod that has two. So it allows any three, and a larger rack must be named.

The chart cannot read amendments, so in an amended accord it takes vaultClasses to mean that there are racks.
*/}}
{{- $racked := and .Values.vaultClasses (regexMatch `(?m)^\s*(rack\s*=\s*["'][^"']|\[\[amendment\]\])` .Values.accord) }}
{{- $drained := get .Values.vaultClasses (toString .Values.drainRack) | default list }}
{{- if and .Values.drainRack (not (and $racked $drained)) }}
  {{- fail "drainRack must be one of vaultClasses, and the accord must name racks" }}
{{- end }}
{{- range $name, $role := include "tapseal.roles" . | fromYaml }}
{{- $vaults := eq $name "vault" }}
{{- if not (and $.Values.genesis (eq $name "replica")) }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
  labels: {{- include "tapseal.labels" $name | nindent 4 }}
spec:
  {{- if or $role.manualRestart (and $vaults $drained) }}
  maxUnavailable: 0
  {{- else }}
  maxUnavailable: {{ if and $vaults $racked }}3{{ else }}1{{ end }}
  {{- end }}
  selector:
    matchLabels: {{- include "tapseal.labels" $name | nindent 6 }}
    {{- if and $vaults $drained }}
    {{- $others := list (dict "key" "statefulset.kubernetes.io/pod-name" "operator" "NotIn" "values" $drained) }}
    matchExpressions: {{ toJson $others }}
    {{- $budget := lookup "policy/v1" "PodDisruptionBudget" $.Release.Namespace $name }}
    {{- if and $budget (ne (toJson $others) (toJson $budget.spec.selector.matchExpressions)) }}
      {{- include "tapseal.checkOtherVaults" (list $ $role $drained) }}
    {{- end }}
    {{- end }}
{{- end }}
{{- end }}

{{- /* Fails unless all the vaults but some are ready. It takes the root context, the vaults' role, and the names of those. */}}
{{- define "tapseal.checkOtherVaults" }}
{{- $root := index . 0 }}
{{- $role := index . 1 }}
{{- $drained := index . 2 }}
{{- range $number := untilStep (int $role.first) (int (add $role.first $role.count)) 1 }}
  {{- $vault := printf "vault-%d" $number }}
  {{- $ready := false }}
  {{- range lookup "v1" "Pod" $root.Release.Namespace $vault | dig "status" "conditions" list }}
    {{- $ready = or $ready (and (eq .type "Ready") (eq .status "True")) }}
  {{- end }}
  {{- if not (or $ready (has $vault $drained)) }}
    {{- fail (printf "%s is not ready, so the rack %s cannot be spared yet" $vault $root.Values.drainRack) }}
  {{- end }}
{{- end }}
{{- end }}
