#!/bin/bash
# Polls the cloud for a notice that it will reclaim or interrupt this machine.
#   nimbara-reclaim-hook CLOUD COMMAND...          runs COMMAND at the first notice.
#   nimbara-reclaim-hook CLOUD --units PATTERN...  stops those systemd units during each notice.
# NIMBARA_METADATA_URL replaces the address of the cloud's metadata service.
set -euo pipefail
metadata_url=${NIMBARA_METADATA_URL:-http://169.254.169.254}
# Azure announces maintenance minutes or days ahead.
azure_lead_time_s=30
# An AWS notice that is overdue by this much has ended, as after a hibernation.
aws_notice_expiry_s=300
request_timeout_s=2
last_error=

log_message() {
  echo "nimbara-reclaim-hook: $*" >&2
}

require_program() {
  command -v "$1" > /dev/null && return
  log_message "$1 is not installed"
  exit 1
}

# Usage: fetch_metadata EXPECTED_STATUS_REGEX PATH CURL_OPTION... Prints the body of status 200.
fetch_metadata() {
  local response status_code
  response=$(curl --silent --noproxy '*' --connect-timeout 2 --max-time "$request_timeout_s" \
    --write-out '\n%{http_code}' "${@:3}" "$metadata_url/$2") || {
    echo "$metadata_url/$2 did not answer (curl exit code $?)" >&2
    return 1
  }
  status_code=${response##*$'\n'}
  if [[ ! $status_code =~ ^($1)$ ]]; then
    echo "$metadata_url/$2 answered with HTTP status $status_code" >&2
    return 1
  fi
  [[ $status_code != 200 ]] || echo "${response%$'\n'*}"
}

# Each fetch_CLOUD_notice prints true or false. Any other output is an error message.
fetch_aws_notice() {
  local token notice action_time_s
  token=$(fetch_metadata 200 latest/api/token -X PUT -H 'X-aws-ec2-metadata-token-ttl-seconds: 60') || return
  notice=$(fetch_metadata '200|404' latest/meta-data/spot/instance-action -H "X-aws-ec2-metadata-token: $token") || return
  if [[ $notice =~ \"time\":\ *\"([0-9T:Z-]+)\" ]] && action_time_s=$(date -d "${BASH_REMATCH[1]}" +%s) &&
    ((EPOCHSECONDS > action_time_s + aws_notice_expiry_s)); then
    notice=
  fi
  [[ -n $notice ]] && echo true || echo false
}

# Azure sends an event to every machine of the scale set, and names the affected ones in Resources.
# The processes survive a Freeze, so it counts only if the hook can start them again.
fetch_azure_notice() {
  local name events
  name=$(fetch_metadata 200 'metadata/instance/compute/name?api-version=2021-02-01&format=text' -H 'Metadata: true') || return
  events=$(fetch_metadata 200 'metadata/scheduledevents?api-version=2020-07-01' -H 'Metadata: true') || return
  # The mktime of jq 1.6 adds the local time zone's daylight saving time.
  TZ=UTC jq --arg name "$name" --arg mode "$mode" --argjson lead_time_s "$azure_lead_time_s" '
    any(.Events[];
        any(.Resources[]; ascii_downcase == ($name | ascii_downcase))
        and (.EventType != "Freeze" or ($mode == "units" and .DurationInSeconds != 0))
        and (.EventType == "Preempt"
             or (try (.NotBefore | strptime("%a, %d %b %Y %H:%M:%S GMT") | mktime) catch 0) <= now + $lead_time_s))
  ' <<< "$events"
}

fetch_gcp_notice() {
  local value
  value=$(fetch_metadata 200 computeMetadata/v1/instance/preempted -H 'Metadata-Flavor: Google') || return
  echo "${value,,}"
}

# Usage: wait_for_notice_state true|false. Logs an error once, however often it repeats.
wait_for_notice_state() {
  local output
  while true; do
    output=$("fetch_${cloud}_notice" 2>&1) || true
    if [[ $output == true || $output == false ]]; then
      [[ -z $last_error ]] || log_message "the metadata service answers again"
      last_error=
      request_timeout_s=2
      [[ $output != "$1" ]] || return 0
    elif [[ ${output:=the response is empty} != "$last_error" ]]; then
      last_error=$output
      log_message "cannot read the notices of $cloud: ${output:0:300}"
    fi
    sleep 1
  done
}

# The list of stopped units is a file, so that it survives a restart of the hook.
stop_units_during_notices() {
  local state_file=${RUNTIME_DIRECTORY:-/run/nimbara-reclaim}/stopped_units
  mkdir -p "${state_file%/*}"
  while true; do
    if [[ ! -s $state_file ]]; then
      wait_for_notice_state true
      systemctl list-units --plain --no-legend --state=active,activating,reloading "$@" | cut -d ' ' -f 1 > "$state_file"
    fi
    log_message "$cloud will interrupt this machine; stopping: $(paste -s -d ' ' "$state_file")"
    xargs -r -d '\n' systemctl stop --no-block < "$state_file"
    wait_for_notice_state false
    log_message "the notice has ended; starting the units again"
    xargs -r -d '\n' systemctl start --no-block < "$state_file"
    rm "$state_file"
  done
}

if (($# < 2)) || [[ ! $1 =~ ^(aws|azure|gcp)$ || ${*:2} == --units ]]; then
  echo "usage: nimbara-reclaim-hook aws|azure|gcp {COMMAND... | --units PATTERN...}" >&2
  exit 2
fi
cloud=$1
require_program curl
if [[ $cloud == azure ]]; then
  require_program jq
  request_timeout_s=130 # The first request enables Scheduled Events, which may take 2 minutes.
fi
if [[ $2 == --units ]]; then
  mode=units
  require_program systemctl
  stop_units_during_notices "${@:3}"
else
  mode="command"
  wait_for_notice_state true
  log_message "$cloud is reclaiming this machine; running ${*:2}"
  exec "${@:2}"
fi
