apiVersion: v2
name: tercet
description: A durable, Redis Cluster-compatible store in three zones
version: 0.7.0
appVersion: 0.7.0
kubeVersion: ">=1.27.0-0"
