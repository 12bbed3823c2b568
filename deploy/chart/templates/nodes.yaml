{{- range $name, $role := include "tapseal.roles" . | fromYaml }}
{{- if not (and $.Values.genesis (eq $name "replica")) }}
---
# The set is named after the role, so each pod has its node's name in the accord.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- include "tapseal.labels" $name | nindent 4 }}
spec:
  serviceName: {{ $name }}
  replicas: {{ $role.count }}
  ordinals: {start: {{ $role.first }}}
  # Nodes must start together, since a vault or a replica is not ready without others. An upgrade still goes one pod at a time.
  podManagementPolicy: Parallel
  updateStrategy: {type: {{ ternary "OnDelete" "RollingUpdate" $role.manualRestart }}}
  # Time for other nodes to connect to a restarted one, before the next stops.
  minReadySeconds: 10
  selector:
    matchLabels: {{- include "tapseal.labels" $name | nindent 6 }}
  {{- if $role.storage }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {{- include "tapseal.claim" $role | nindent 8 }}
  {{- end }}
  template:
    metadata:
      labels: {{- include "tapseal.labels" $name | nindent 8 }}
    spec:
      terminationGracePeriodSeconds: {{ add (int $role.drainSeconds | default 900) 60 }} # longer than --drain
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: {{ $.Values.zoneLabel }}
          whenUnsatisfiable: ScheduleAnyway # A cluster may have no zones, and a lost zone's pods must run elsewhere.
          labelSelector:
            matchLabels: {{- include "tapseal.labels" $name | nindent 14 }}
      affinity:
        podAntiAffinity:
          {{- $term := dict "topologyKey" "kubernetes.io/hostname" "labelSelector" (dict "matchLabels" (include "tapseal.labels" $name | fromYaml)) }}
          {{- if $role.ownMachine }}
          requiredDuringSchedulingIgnoredDuringExecution: [{{ toJson $term }}]
          {{- else }}
          preferredDuringSchedulingIgnoredDuringExecution: [{weight: 100, podAffinityTerm: {{ toJson $term }}}]
          {{- end }}
      {{- include "tapseal.pod" (list $ $role) | nindent 6 }}
        {{- if not $role.storage }}
        - {name: data, emptyDir: {}}
        {{- end }}
        {{- with $role.tlsSecret }}
        - {name: tls, secret: {secretName: {{ . }}, defaultMode: 288}}
        {{- end }}
        {{- range $role.volumes }}
        - {{ toJson . }}
        {{- end }}
      containers:
        - name: node
          image: {{ include "tapseal.image" (list $ (ternary "tapseal-tap" "tapseald" (eq $name "tap"))) }}
          args:
            {{- include "tapseal.files" . | nindent 12 }}
            - --monitor=:{{ $role.monitorPort }}
            {{- with int $role.drainSeconds }}
            - --drain={{ . }}s
            {{- end }}
            {{- if eq $name "tap" }}
            - --linger=10s # so that a balancer notices, whether it goes by /health or by the readiness probe
            {{- end }}
            {{- if has $name (list "vault" "gateway" "office") }}
            - --idle-if-retired
            {{- end }}
            {{- if eq $name "replayer" }}
            - --replayer
            {{- end }}
            {{- if $role.tlsSecret }}
            - --tls-cert=/etc/tapseal/tls/tls.crt
            - --tls-key=/etc/tapseal/tls/tls.key
            {{- end }}
            {{- range $role.args }}
            - {{ quote . }}
            {{- end }}
          env:
            - {name: NODE, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            {{- if has $name (list "replica" "vault") }}
            # Kubernetes starts no pod without its volume, so the node needs no note of its mounts elsewhere.
            - {name: CACHE_DIRECTORY, value: /var/lib/tapseal}
            {{- end }}
            {{- if and (eq $name "office") (include "tapseal.lacksToken" $role) }}
            - name: TAPSEAL_CONSOLE_TOKEN
              valueFrom: {secretKeyRef: {name: {{ $.Release.Name }}-console-token, key: token}}
            {{- end }}
            {{- range $role.env }}
            - {{ toJson . }}
            {{- end }}
          ports:
            - {name: monitor, containerPort: {{ $role.monitorPort }}}
          # Readiness paces upgrades and drains. Liveness must not use it: a node that waits for others gains nothing by a restart.
          readinessProbe:
            httpGet: {path: /readyz, port: monitor}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 2
          livenessProbe:
            httpGet: {path: /healthz, port: monitor}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          resources: {{ include "tapseal.resources" $role }}
          {{- include "tapseal.container" (ternary "replayer" "$(NODE)" (eq $name "replayer")) | nindent 10 }}
            {{- if $role.tlsSecret }}
            - {name: tls, mountPath: /etc/tapseal/tls, readOnly: true}
            {{- end }}
            {{- range $role.volumeMounts }}
            - {{ toJson . }}
            {{- end }}
---
# A StatefulSet must have a headless Service, which gives its pods their names in DNS.
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{- include "tapseal.labels" $name | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "tapseal.labels" $name | nindent 4 }}
{{- end }}
{{- end }}
