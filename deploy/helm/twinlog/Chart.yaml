apiVersion: v2
name: twinlog
description: A clustered transactional store of disk tables and memory tables
version: 0.9.0
appVersion: 0.9.0
kubeVersion: ">=1.28.0-0"
