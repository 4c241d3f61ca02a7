from benchmarks.protocol_model.recording import EventCounter
from sheafmesh.testbed.simulator.simulation import create_simulation

# With this many samples a holder has no privacy budget to spend, so it contributes in every round.
UNLIMITED_SAMPLE_COUNT = 420


def create_line(sensor_sets, topology="line", sample_count=UNLIMITED_SAMPLE_COUNT, **keys):
    """Return a lossless simulation in which node i holds `sensor_sets[i]`."""
    group = {"name": "n", "node_count": len(sensor_sets), "sensor_sets": sensor_sets, "packet_loss": 0}
    group |= {"sample_count_range": [sample_count] * 2}
    return create_simulation(["encoder.sync=log"], group=[group], topologies={"main-area": topology}, **keys)


def create_engine_line(sensor_sets, sample_counts=None):
    """Return a lossless line with 0.1M parameters, for the `engine_hosts` fixture. Its observer counts the events."""
    counts = sample_counts or [UNLIMITED_SAMPLE_COUNT] * len(sensor_sets)
    groups = [
        {"name": f"n{index}", "node_count": 1, "sensor_sets": [sensors], "sample_count_range": [count] * 2}
        | {"packet_loss": 0}
        for index, (sensors, count) in enumerate(zip(sensor_sets, counts, strict=True))
    ]
    keys = {"topologies": {"main-area": "line"}, "parameter_count": 100_000}
    return create_simulation(["encoder.privacy=off"], EventCounter(), group=groups, **keys)


def get_encoder_statuses(simulation, sensor="camera"):
    statuses = {index: host.get_status() for index, host in simulation.hosts.items()}
    return {
        index: status.encoders[sensor] for index, status in statuses.items() if status and sensor in status.encoders
    }


def count_events(simulation, name):
    return sum(status.counters.get(name, 0) for host in simulation.hosts.values() if (status := host.get_status()))


def run_round(simulation, round_number):
    """Run until just before the next round's entry."""
    simulation.run_until(round_number + 0.99)


def get_log_weights(host, sensor="camera"):
    """Return the shared encoder of the last commit, also if the node serves another candidate."""
    return host.node._committed_result.training.model.encoders[sensor]


def count_served_encoders(simulation, sensor="camera"):
    """Return the number of distinct weight vectors that the holders serve, private ones included."""
    hosts = [simulation.hosts[index] for index in get_encoder_statuses(simulation, sensor)]
    return len({host.node.served.model.encoders[sensor].tobytes() for host in hosts})


def is_agreed(simulation, sensor="camera"):
    statuses = get_encoder_statuses(simulation, sensor)
    if not all(status.is_in_sync and simulation.hosts[index].node.served for index, status in statuses.items()):
        return False
    weights = {get_log_weights(simulation.hosts[index], sensor).tobytes() for index in statuses}
    served_models = [simulation.hosts[index].node.served for index in statuses]
    weights |= {item.model.encoders[sensor].tobytes() for item in served_models if sensor not in item.private_sensors}
    return len(weights) == len({status.sequencer for status in statuses.values()}) == 1


def get_relay(simulation, index, sensor="camera"):
    node = simulation.hosts[index].node
    return node._engine._relays_by_id[node._engine._empty_context.log_ids[sensor]]


def cut_link(simulation, first, second):
    simulation.blocked_links |= {(first, second), (second, first)}


def block_downloads(simulation, sender_index=0):
    """Let only the small datagrams of one node pass, and return the link model's own method."""
    transmit_datagram = simulation.links.transmit_datagram

    def drop_large_datagrams(sender, receiver, byte_count, time):
        return (
            () if sender == sender_index and byte_count > 250 else transmit_datagram(sender, receiver, byte_count, time)
        )

    simulation.links.transmit_datagram = drop_large_datagrams
    return transmit_datagram


def create_mesh(edges, **keys):
    """Return a lossless simulation of camera holders that are linked by `edges`, which are pairs of indices."""
    simulation = create_line(["camera"] * (1 + max(map(max, edges))), **keys)
    city = simulation.deployment.city
    city.get_neighbors = lambda index, time: [sum(edge) - index for edge in edges if index in edge]
    city.is_linked = lambda sender, receiver, time: True
    return simulation


def find_sequencer_index(simulation):
    return simulation.deployment.city.index_by_id[get_encoder_statuses(simulation)[0].sequencer]
