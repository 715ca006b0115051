{{- define "twinlog.labels" -}}
app.kubernetes.io/name: twinlog
app.kubernetes.io/instance: {{ .Release.Name }}
{{- end }}

{{- define "twinlog.name" -}}
{{ .Release.Name }}{{ if not (contains "twinlog" .Release.Name) }}-twinlog{{ end }}
{{- end }}

{{- define "twinlog.domain" -}}
{{ include "twinlog.name" . }}-seats.{{ .Release.Namespace }}.svc
{{- end }}

{{- define "twinlog.seats" -}}
{{- if .Values.survivor }}
{{- .Values.survivor }}={{ .Values.survivor }}.{{ include "twinlog.domain" . }}:7400
{{- else }}
{{- range $i := until (int .Values.seats) }}
{{- $pod := printf "%s-%d" (include "twinlog.name" $) $i }}
{{- if $i }},{{ end }}{{ $pod }}={{ $pod }}.{{ include "twinlog.domain" $ }}:7400
{{- end }}
{{- end }}
{{- end }}
