apiVersion: v2
name: etg
description: Finds every trace with an error in span streams, and outputs it whole
type: application
version: 0.1.0
appVersion: "0.1.0"
kubeVersion: ">=1.27.0-0"
