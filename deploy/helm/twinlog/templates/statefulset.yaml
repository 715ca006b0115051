{{- $policy := required "Set disks.policy to strict or trusted. values.yaml explains the choice" .Values.disks.policy }}
{{- if eq (empty .Values.tls.secret) (not .Values.insecure) }}
{{- fail "Set either tls.secret or insecure" }}
{{- end }}
{{- if gt (len (include "twinlog.name" .)) 52 }}
{{- fail (printf "Choose a shorter release name. Kubernetes makes no pods for %s, which has over 52 characters" (include "twinlog.name" .)) }}
{{- end }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ include "twinlog.name" . }}
  labels: {{- include "twinlog.labels" . | nindent 4 }}
spec:
  serviceName: {{ include "twinlog.name" . }}-seats
  replicas: {{ .Values.seats }}
  # No node becomes ready alone, so OrderedReady would never start the second.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {{- include "twinlog.labels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "twinlog.labels" . | nindent 8 }}
      annotations: {{ toJson .Values.podAnnotations }}
    spec:
      # A rollout may delete a pod while another is down. The node then serves on until it can be spared, and must not be killed.
      terminationGracePeriodSeconds: 31536000
      automountServiceAccountToken: false
      enableServiceLinks: false
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      priorityClassName: {{ quote .Values.priorityClassName }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      {{- if .Values.zones.least }}
      topologySpreadConstraints:
        - topologyKey: {{ .Values.zones.topologyKey }}
          maxSkew: 1
          minDomains: {{ .Values.zones.least }}
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{- include "twinlog.labels" . | nindent 14 }}
      {{- end }}
      {{- if .Values.onePodPerMachine }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "twinlog.labels" . | nindent 18 }}
      {{- end }}
      containers:
        - name: twinlog
          image: {{ required "Set image to the one that deploy/image/build has pushed" .Values.image | quote }}
          {{- if .Values.maintenance }}
          command: [bash, -c, "trap 'exit 0' TERM; sleep infinity & wait"]
          {{- end }}
          args:
            - server
            - --name=$(POD_NAME)
            - --rack=$(ZONE)
            - --seats={{ include "twinlog.seats" . }}
            - --listen=0.0.0.0:7400
            - --http=0.0.0.0:7401
            - --data=/var/lib/twinlog/data
            - --memory={{ int .Values.memoryMiB }}m
            {{- if eq $policy "trusted" }}
            - --trust-disks
            {{- end }}
            {{- if .Values.insecure }}
            - --insecure
            {{- else }}
            - --tls-cert=/etc/twinlog/node-$(POD_NAME).pem
            - --tls-key=/etc/twinlog/node-$(POD_NAME).key
            - --tls-ca=/etc/twinlog/ca.pem
            - --root-hash=/etc/twinlog/root.hash
            {{- end }}
            {{- range .Values.flags }}
            - {{ quote . }}
            {{- end }}
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            # Kubernetes 1.35 and later copy this label from the machine. Without it the node names no rack.
            - name: ZONE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
            - name: TWINLOG_JAVA_OPTS
              value: {{ quote .Values.javaOptions }}
            # These are for commands that are run in the pod.
            - name: TWINLOG_CONNECT
              value: $(POD_NAME).{{ include "twinlog.domain" . }}:7400
            {{- if .Values.tls.secret }}
            - name: TWINLOG_TLS_CA
              value: /etc/twinlog/ca.pem
            {{- end }}
          ports:
            - {name: seat, containerPort: 7400}
            - {name: http, containerPort: 7401}
          {{- $scheme := ternary "HTTP" "HTTPS" .Values.insecure }}
          {{- if not .Values.maintenance }}
          startupProbe:
            httpGet: {path: /v1/live, port: 7401, scheme: {{ $scheme }}}
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 300
            terminationGracePeriodSeconds: 10
          livenessProbe:
            httpGet: {path: /v1/live, port: 7401, scheme: {{ $scheme }}}
            timeoutSeconds: 10
            failureThreshold: 6
            terminationGracePeriodSeconds: 10
          {{- end }}
          readinessProbe:
            httpGet: {path: /v1/ready, port: 7401, scheme: {{ $scheme }}}
            periodSeconds: 2
            timeoutSeconds: 5
          resources:
            requests: {cpu: {{ quote .Values.cpu }}}
            limits: {memory: {{ div (mul .Values.memoryMiB 5) 4 }}Mi}
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/twinlog}
            - {name: tmp, mountPath: /tmp}
            {{- if .Values.tls.secret }}
            - {name: tls, mountPath: /etc/twinlog, readOnly: true}
            {{- end }}
      volumes:
        - {name: tmp, emptyDir: {}}
        {{- with .Values.tls.secret }}
        - {name: tls, secret: {secretName: {{ quote . }}, defaultMode: 0440}}
        {{- end }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.disks.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote .Values.disks.size }}}
