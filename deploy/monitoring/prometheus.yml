# Scrapes the nodes of `etg up --run-dir run`. Paths are relative to this file.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files:
  - alerts.yml
scrape_configs:
  # One job for each cluster. The rules take every job whose name starts with etg.
  - job_name: etg
    file_sd_configs:
      - files: [run/targets.json]
