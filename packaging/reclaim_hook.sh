#!/bin/bash
# Usage: nimbara-reclaim-hook aws|azure|gcp COMMAND...
# Waits for the cloud's notice that it will reclaim this machine, then runs COMMAND.
# NIMBARA_METADATA_URL replaces the address of the cloud's metadata service.
set -euo pipefail
metadata_url=${NIMBARA_METADATA_URL:-http://169.254.169.254}

require_program() {
  command -v "$1" > /dev/null && return
  echo "nimbara-reclaim-hook: $1 is not installed" >&2
  exit 1
}

fetch_metadata() {
  curl --silent --fail --noproxy '*' --max-time 2 "${@:2}" "$metadata_url/$1"
}

has_aws_notice() {
  local token
  token=$(fetch_metadata latest/api/token -X PUT -H 'X-aws-ec2-metadata-token-ttl-seconds: 60') &&
    fetch_metadata latest/meta-data/spot/instance-action -H "X-aws-ec2-metadata-token: $token" > /dev/null
}

# Azure sends an event to every machine of the scale set, and names the affected ones in Resources.
has_azure_notice() {
  local name
  name=$(fetch_metadata 'metadata/instance/compute/name?api-version=2021-02-01&format=text' -H 'Metadata: true') &&
    [[ $(fetch_metadata 'metadata/scheduledevents?api-version=2020-07-01' -H 'Metadata: true' |
      jq --arg name "$name" 'any(.Events[] | select(.EventType == "Preempt") | .Resources[];
                                 ascii_downcase == ($name | ascii_downcase))') == true ]]
}

has_gcp_notice() {
  [[ $(fetch_metadata computeMetadata/v1/instance/preempted -H 'Metadata-Flavor: Google') == TRUE ]]
}

if (($# < 2)) || [[ ! $1 =~ ^(aws|azure|gcp)$ ]]; then
  echo "usage: nimbara-reclaim-hook aws|azure|gcp COMMAND..." >&2
  exit 2
fi
require_program curl
[[ $1 != azure ]] || require_program jq
until "has_$1_notice"; do sleep 1; done
echo "nimbara-reclaim-hook: $1 is reclaiming this machine; running ${*:2}" >&2
exec "${@:2}"
