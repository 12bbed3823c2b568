{{- if .Values.podMonitor }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: tapseal
spec:
  selector:
    matchLabels: {app.kubernetes.io/name: tapseal}
  podMetricsEndpoints:
    - port: monitor
      relabelings:
        - {targetLabel: job, replacement: tapseal}
        - {targetLabel: instance, sourceLabels: [__meta_kubernetes_pod_name]}
{{- end }}
