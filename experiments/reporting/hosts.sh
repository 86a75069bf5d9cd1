# shellcheck shell=bash
# Five hosts around a router, as network namespaces, for the scripts beside this file to play a drill on.
# Hosts 0 to 2 are the servers, 3 has the readers and 4 the vantages. FLOODWATCH names another build to
# try, and VANTAGES another for the vantages alone.
cd "$(dirname "$0")/../.." || exit
floodwatch=${FLOODWATCH:-$PWD/target/release/floodwatch} curve=$PWD/lab/scenarios/hosts/curve-10k.toml dir=$(mktemp -d)
cd "$dir" || exit

on() { ip netns exec "floodwatch-$$-$1" "${@:2}"; }
clean_up() {
    wait
    for host in router 0 1 2 3 4; do ip netns del "floodwatch-$$-$host"; done
    rm -r "$dir"
}
trap clean_up EXIT
for host in router 0 1 2 3 4; do ip netns add "floodwatch-$$-$host"; done
on router sh -c 'echo 1 > /proc/sys/net/ipv4/ip_forward'
# With one hardware address everywhere there is no ARP to lose. Without offload the queue sees real packets.
mac=02:00:00:00:00:01
for host in 0 1 2 3 4; do
    on router ip link add "to$host" address $mac type veth peer name up0 address $mac netns "floodwatch-$$-$host"
    on router ip address add "10.9.$host.1/24" dev "to$host"
    on router ip link set "to$host" arp off up
    on $host ip address add "10.9.$host.2/24" dev up0
    on $host ip link set up0 arp off gso_max_segs 1 up
    on $host ip route add default via "10.9.$host.1" congctl cubic
    on $host ip link set lo up
done

# Further changes to the scenario, for sed.
edit=

# play VANTAGES SECONDS PER_PROCESS: starts a drill with floods in its first 17 s, and returns 3 s before t0.
play() {
    sed "s/^vantages = .*/vantages = $1/; s/^duration_s = .*/duration_s = $2/; s/^repeat = .*/repeat = 3/
        $edit" "$curve" > scenario.toml
    "$floodwatch" drill-part prepare scenario.toml --dir run --host 10.9.0.2,10.9.1.2,10.9.2.2 > /dev/null
    local part=(--dir run --t0-ms $(($(date +%s%3N) + 14000)) --out out)
    for host in 0 1 2; do
        on $host timeout $(($2 + 19)) "$floodwatch" server \
            --config "run/deployment/server-s$host.toml" 2> "s$host.log" &
    done
    on 3 "$floodwatch" drill-part readers "${part[@]}" --settle-s 3 > readers.log 2>&1 &
    on 4 "${VANTAGES:-$floodwatch}" drill-part vantages "${part[@]}" --per-process "$3" --linger-s 4 \
        > vantages.log 2>&1 &
    sleep 11
}

# lose PERCENT MATCH: the router drops that share of the packets that match.
lose() {
    on router nft "add table lossy; add chain lossy path { type filter hook forward priority 0; };
        add rule lossy path $2 numgen random mod 100 < $1 drop"
}

judge() {
    wait
    "$floodwatch" drill-part judge --dir run out
}
