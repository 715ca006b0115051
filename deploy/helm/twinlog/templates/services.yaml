# Gives each seat its name. No node is ready before the others have reached it.
apiVersion: v1
kind: Service
metadata:
  name: {{ include "twinlog.name" . }}-seats
  labels: {{- include "twinlog.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "twinlog.labels" . | nindent 4 }}
  ports:
    - {name: seat, port: 7400}
    - {name: http, port: 7401}
---
# For clients. It leads to any ready node.
apiVersion: v1
kind: Service
metadata:
  name: {{ include "twinlog.name" . }}
  labels: {{- include "twinlog.labels" . | nindent 4 }}
spec:
  selector: {{- include "twinlog.labels" . | nindent 4 }}
  ports:
    - {name: seat, port: 7400}
    - {name: http, port: 7401}
