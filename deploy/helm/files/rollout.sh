#!/usr/bin/env bash
# The two jobs of a Helm upgrade or rollback. Each can be interrupted and run again.
#
#   drain    Before the change: empties the storage pods that exceed STORAGE_COUNTS ("a=2 b=2 c=2").
#   restart  After it: replaces the outdated pods, one at a time.
set -euo pipefail

# Marks the volume of a pod that this script has drained, so that it cancels no other drain.
DRAIN_LABEL=tercet/drained
# No registry is asked for an invalid image name.
BLOCKED_IMAGE=Blocked-By-Drain
CONTAINER_STATUS='status.containerStatuses[?(@.name=="tercet")]'

run_kubectl() { kubectl --namespace "$NAMESPACE" "$@"; }

# Arguments: the kinds, the custom columns, and further flags.
list_objects() {
  run_kubectl get "$1" --selector "app=$RELEASE" --no-headers --output "custom-columns=$2" "${@:3}"
}

# Prints the address of the storage pod $1, or nothing if the cluster has no such node.
find_address() {
  local status address=$1.$RELEASE-nodes:7100
  status=$(tercet status) || exit
  if [[ $status == *$'\n'"$address "* ]]; then echo "$address"; fi
}

# Whether the storage pod $1 exceeds the count of its zone.
is_surplus() {
  local entry
  for entry in $STORAGE_COUNTS; do
    if [[ $1 == "$RELEASE-storage-${entry%=*}-"* ]] && ((${1##*-} >= ${entry#*=})); then return 0; fi
  done
  return 1
}

# Keeps the storage nodes whose removal was abandoned or reverted.
cancel_drains() {
  local claims claim pod address
  claims=$(list_objects persistentvolumeclaims :metadata.name --selector "app=$RELEASE,$DRAIN_LABEL")
  for claim in $claims; do
    pod=${claim#data-}
    if is_surplus "$pod"; then continue; fi
    address=$(find_address "$pod")
    if [[ $address ]]; then tercet drain --cancel "$address"; fi
    run_kubectl label persistentvolumeclaim "$claim" "$DRAIN_LABEL-"
  done
}

list_surplus_pods() {
  local entry name old_count index
  for entry in $STORAGE_COUNTS; do
    name=$RELEASE-storage-${entry%=*}
    old_count=$(list_objects statefulsets :spec.replicas --field-selector "metadata.name=$name") || exit
    for ((index = ${entry#*=}; index < ${old_count:-0}; index++)); do echo "$name-$index"; done
  done
}

# Keeps the pod $1 from starting and getting slots, unless it runs.
# The restart job replaces a pod with another hash.
block_pod() {
  local start_time patch='{"metadata": {"annotations": {"tercet/spec-hash": "blocked"}},
    "spec": {"containers": [{"name": "tercet", "image": "'$BLOCKED_IMAGE'"}]}}'
  start_time=$(list_objects pods ":$CONTAINER_STATUS.state.running.startedAt" --field-selector "metadata.name=$1")
  if [[ $start_time == "<none>" ]]; then run_kubectl patch pod "$1" --patch "$patch" >/dev/null; fi
}

# Whether the pod $1 cannot start. A kubelet that is creating its container still uses the old image,
# so that kubelet must have reported the new one.
is_pod_blocked() {
  local row image node_name reported_image reason
  row=$(list_objects pods \
    ":spec.containers[?(@.name==\"tercet\")].image,:spec.nodeName,:$CONTAINER_STATUS.image,:$CONTAINER_STATUS.state.waiting.reason" \
    --field-selector "metadata.name=$1") || exit
  # A quota can prevent its creation for good.
  if [[ -z $row ]]; then return 0; fi
  read -r image node_name reported_image reason <<<"$row"
  [[ $image == "$BLOCKED_IMAGE" ]] &&
    [[ $node_name == "<none>" || $reported_image == "$BLOCKED_IMAGE" || $reason == InvalidImageName ]]
}

# Repeats until a pass finds no new node, because a surplus pod can start during the others' drains.
drain_surplus_pods() {
  local pods pod was_blocked address addresses drained_addresses="" is_complete=
  cancel_drains
  pods=$(list_surplus_pods)
  until [[ $is_complete ]]; do
    addresses="" is_complete=true
    for pod in $pods; do
      # This precedes the status, since a pod can register just before it is blocked.
      if is_pod_blocked "$pod"; then was_blocked=true; else was_blocked=; fi
      address=$(find_address "$pod")
      if [[ -z $address ]]; then
        if [[ -z $was_blocked ]]; then
          block_pod "$pod"
          print_progress "Waiting for $pod to register, or to be blocked."
          is_complete=
        fi
        continue
      fi
      # It could return with a new disk.
      if [[ $drained_addresses == *" $address"* ]]; then block_pod "$pod"; else is_complete=; fi
      run_kubectl label persistentvolumeclaim "data-$pod" "$DRAIN_LABEL=true" --overwrite
      # All drains start first, so that no slot moves to a node that is leaving too.
      tercet drain --no-wait "$address"
      addresses+=" $address"
    done
    for address in $addresses; do tercet drain "$address"; done
    drained_addresses=$addresses
    [[ $is_complete ]] || sleep 0.5
  done
}

last_message=
print_progress() {
  if [[ $1 != "$last_message" ]]; then echo "$1"; fi
  last_message=$1
}

# An eviction respects the disruption budgets, and so waits for the drain of a machine.
evict_pod() {
  local request='{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "%s"},
    "deleteOptions": {"preconditions": {"uid": "%s"}}}' error
  # shellcheck disable=SC2059
  if error=$(printf "$request" "$1" "$2" |
    kubectl create --raw "/api/v1/namespaces/$NAMESPACE/pods/$1/eviction" --filename - 2>&1); then
    print_progress "Restarting $1."
  else
    print_progress "Cannot restart $1 yet: $error"
  fi
}

# Replaces at most one running pod, and exits once all are current and the cluster is stable.
advance_restart() {
  local workloads pods name uid role count hash owner is_ready start_time deletion_time check
  local missing_count=0 unready_pods=() outdated_unready_pod=
  local -A hashes=() outdated_pods=()
  # The pods are listed first. Otherwise one from a later upgrade would look outdated.
  pods=$(list_objects pods ':metadata.name,:metadata.uid,:metadata.labels.role,:metadata.ownerReferences[0].name,:metadata.annotations.tercet/spec-hash,:status.conditions[?(@.type=="Ready")].status,:status.containerStatuses[?(@.name=="tercet")].state.running.startedAt,:metadata.deletionTimestamp' \
    --field-selector status.phase!=Failed,status.phase!=Succeeded)
  workloads=$(list_objects statefulsets,replicasets \
    ':metadata.name,:spec.replicas,:spec.template.metadata.annotations.tercet/spec-hash')
  while read -r name count hash; do
    hashes[$name]=$hash
    missing_count=$((missing_count + count))
  done <<<"$workloads"
  while read -r name uid role owner hash is_ready start_time deletion_time; do
    if [[ -z $name || -z ${hashes[$owner]:-} ]]; then continue; fi
    if [[ $deletion_time != "<none>" ]]; then
      unready_pods+=("$name")
      continue
    fi
    missing_count=$((missing_count - 1))
    if [[ $is_ready != True ]]; then unready_pods+=("$name"); fi
    if [[ $hash == "${hashes[$owner]}" ]]; then continue; fi
    outdated_pods[$role]=${outdated_pods[$role]:-$name $uid}
    if [[ $start_time == "<none>" ]]; then
      # It serves nothing, and may have the faulty settings that this upgrade corrects.
      run_kubectl delete pod "$name" --wait=false --ignore-not-found
    elif [[ $is_ready != True ]]; then
      outdated_unready_pod="$name $uid"
    fi
  done <<<"$pods"

  if ((missing_count == 0 && ${#unready_pods[@]} == 1)) && [[ $outdated_unready_pod ]]; then
    evict_pod "${outdated_unready_pod% *}" "${outdated_unready_pod#* }"
  elif ((${#unready_pods[@]} > 0)); then
    print_progress "Waiting for ${unready_pods[*]}."
  elif ((missing_count != 0)); then
    print_progress "Waiting for pods to be created or removed."
  elif ! check=$(tercet check-restart 2>&1); then
    print_progress "Waiting: ${check#error: }"
  else
    for role in controller storage compute; do
      if [[ ${outdated_pods[$role]:-} ]]; then
        evict_pod "${outdated_pods[$role]% *}" "${outdated_pods[$role]#* }"
        return
      fi
    done
    echo "Every pod is current, and the cluster is stable."
    exit
  fi
}

case $1 in
drain) drain_surplus_pods ;;
restart)
  while true; do
    advance_restart
    sleep 0.5
  done
  ;;
esac
