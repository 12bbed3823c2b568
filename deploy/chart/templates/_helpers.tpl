{{/* The roles that this party runs, as YAML: each one's name, and its settings with the defaults filled in. */}}
{{- define "tapseal.roles" -}}
{{- $roles := dict -}}
{{- range $name, $own := .Values.roles -}}
  {{- if not (has $name (list "replica" "tap" "vault" "office" "gateway" "checker" "replayer")) -}}
    {{- fail (printf "there is no role %q" $name) -}}
  {{- end -}}
  {{- $role := deepCopy $.Values.defaults -}}
  {{- range $key, $value := $own -}}
    {{- if not (hasKey $role $key) -}}
      {{- fail (printf "roles.%s has no setting %q: see \"defaults\" in values.yaml" $name $key) -}}
    {{- end -}}
    {{- $_ := set $role $key $value -}}
  {{- end -}}
  {{- if int $role.count -}}
    {{- $_ := set $roles $name $role -}}
  {{- end -}}
{{- end -}}
{{- toYaml $roles -}}
{{- end -}}

{{/* The image of a program. It takes a list of the root context and the program's name. */}}
{{- define "tapseal.image" -}}
{{- $root := index . 0 -}}
{{- $program := index . 1 -}}
{{- required "set registry to where you pushed the images" $root.Values.registry }}/{{ $program }}
{{- with get $root.Values.digests $program }}@{{ . }}{{ else }}:{{ $root.Values.tag | default $root.Chart.AppVersion }}{{ end -}}
{{- end -}}

{{- define "tapseal.labels" -}}
app.kubernetes.io/name: tapseal
app.kubernetes.io/component: {{ . }}
{{- end -}}

{{/* A node's disk. It takes a role. */}}
{{- define "tapseal.claim" -}}
accessModes: [ReadWriteOnce]
resources: {requests: {storage: {{ .storage }}}}
{{- with .storageClass }}
storageClassName: {{ . }}
{{- end }}
{{- end -}}

{{/* A container's resources. It takes a role. */}}
{{- define "tapseal.resources" -}}
{{- .resources | default (dict "requests" .requests) | toJson -}}
{{- end -}}

{{/* What every pod's spec has, ending with the start of its list of volumes. It takes the root context and a role. */}}
{{- define "tapseal.pod" -}}
{{- $root := index . 0 -}}
{{- $role := index . 1 -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson $root.Values.imagePullSecrets }}
nodeSelector: {{ toJson $role.nodeSelector }}
tolerations: {{ toJson $role.tolerations }}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
  {{- if lt 0 (int $role.publicPort) | and (lt (int $role.publicPort) 1024) }}
  sysctls: [{name: net.ipv4.ip_unprivileged_port_start, value: "{{ $role.publicPort }}"}]
  {{- end }}
volumes:
  - {name: accord, configMap: {name: tapseal-accord}}
  - {name: keys, secret: {secretName: {{ $root.Values.keysSecret }}, defaultMode: 288}} # mode 0440
{{- end -}}

{{/* What every container has, ending with the start of its list of mounts. It takes the name of its key, which may use $(NODE). */}}
{{- define "tapseal.container" -}}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
volumeMounts:
  - {name: accord, mountPath: /etc/tapseal/accord, readOnly: true}
  - {name: keys, mountPath: /etc/tapseal/node.key, subPathExpr: "{{ . }}.key", readOnly: true}
  - {name: data, mountPath: /var/lib/tapseal}
{{- end -}}

{{- define "tapseal.files" -}}
- --accord=/etc/tapseal/accord/accord.toml
- --key=/etc/tapseal/node.key
- --data=/var/lib/tapseal/$(NODE)
{{- end -}}

{{/* Is not empty if a role's values give it no token for the console. */}}
{{- define "tapseal.lacksToken" -}}
{{- if not (regexMatch `"TAPSEAL_CONSOLE_TOKEN"|"--token[="]` (toJson (list .env .args))) }}true{{ end }}
{{- end }}
