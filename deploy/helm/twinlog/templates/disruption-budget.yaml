apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ include "twinlog.name" . }}
  labels: {{- include "twinlog.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "twinlog.labels" . | nindent 6 }}
