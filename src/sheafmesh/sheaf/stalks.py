"""One task's end of the sheaf on one node.

Invariants of the default stalk that keep a head private (docs/design/sheaf.md):

- Only sections are sent, never a restriction map. Each round they are sent under a new random rotation.
- Every peer gets the same sections. `antenna_peer_ids` changes only how the node uses them.
- A contribution needs `min_contribution_rows` labels and `min_scene_count` distinct scenes. It takes in new labels
  only in batches of several scenes.
- A head or its label statistics are contributed, and a section is sent, only with a quorum of sites (`quorum.py`).
  No contribution weighs more than that of the quorum's smallest site.
- The less of the section comes from other rounds and nodes, the more noise a head contribution carries.
"""

import hashlib
import math
from collections import defaultdict
from collections.abc import Callable, Collection, Mapping, Sequence
from functools import partial
from itertools import pairwise
from typing import NamedTuple, Protocol

import numpy as np

from sheafmesh.model.heads import HeadFit
from sheafmesh.model.parameters import SECTIONS
from sheafmesh.sheaf.encoder_prior import pull_toward_encoder_section
from sheafmesh.sheaf.messages import MAX_VALUE_COUNT, Projection, Space
from sheafmesh.sheaf.parameters import PARAMETERS
from sheafmesh.sheaf.pull import pull_head
from sheafmesh.sheaf.quorum import Site, get_quorum_label_count, merge_sites
from sheafmesh.sheaf.sections import (
    Aligner,
    Section,
    add_contribution,
    compute_contribution_mass,
    mix_sections,
    update_anchor,
)
from sheafmesh.sheaf.spaces import FeatureSpace, HarmonicSpace, LinkSpace, Noise, resize_rows
from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.stalk import LabelStalk, Matrix


class StalkContext(NamedTuple):
    """What a stalk is created from. `label_stalk` is None if the task has none, or if the node only relays the task.

    `count_scenes` returns the number of distinct scenes in a slice of the rows that the round's head is fitted on.
    """

    task: str
    embedding_size: int
    label_stalk: LabelStalk | None
    rng: np.random.Generator
    state: Sequence[Projection]
    antenna_peer_ids: Collection[str] = ()
    count_scenes: Callable[[slice], float] = lambda rows: len(range(rows.stop)[rows])
    site_tag: int = 0


class Stalk(Protocol):
    """A round calls `start_round`, the two `couple_` methods if the node has labels for the task, and then the rest."""

    def start_round(self, link_seeds: Mapping[str, int], received: Mapping[str, Sequence[Projection]]) -> None:
        """Take the seed that both ends of each link share, and the task's new projections by peer.

        A node without `link_seeds` contributes nothing in this round.
        """

    def couple_head(self, fit: HeadFit, labels: FloatArray) -> Matrix:
        """Return the head to serve."""

    def couple_labels(self, labels: FloatArray) -> Matrix | None:
        """Return the section for the task's `LabelStalk`."""

    def get_projections(self, peer_id: str) -> Sequence[Projection]:
        """Return what to send to a peer."""

    def get_link_weights(self) -> Mapping[str, float]:
        """Return the weight of each peer that pulled on the head in this round."""

    def get_state(self) -> Sequence[Projection]:
        """Return the `StalkContext.state` for the next start."""


class SectionStalk:
    """The `procrustes` mode. A node pulls on and contributes to the spaces that its task uses, and relays them all."""

    def __init__(self, context: StalkContext) -> None:
        self._context = context
        spaces = self.create_spaces(MAX_VALUE_COUNT // context.embedding_size)
        self._spaces = {name: space for name, space in spaces.items() if space.rank}
        self._aligners: dict[Space, Aligner] = {name: partial(self._align_head, name) for name in self._spaces}
        self._aligners["labels"] = self._align_labels
        stored = {item.space: Section(item.values, item.mass) for item in context.state}
        self._sections: dict[Space, Section | None] = {
            name: mix_sections(None, {"": stored[name]} if name in stored else {}, align_values)[0]
            for name, align_values in self._aligners.items()
        }
        self._anchor, self._is_anchor_useful = stored.get("anchor"), True
        self._has_links = False
        self._sites: dict[Space, tuple[Site, ...]] = dict.fromkeys(self._aligners, ())
        self._peer_fractions: dict[Space, dict[str, float]] = {}
        self._link_weights: dict[str, float] = {}
        self._projections: list[Projection] | None = None
        self._sent_projections: list[Projection] | None = None

    def start_round(self, link_seeds: Mapping[str, int], received: Mapping[str, Sequence[Projection]]) -> None:
        self._has_links, self._projections, self._link_weights = bool(link_seeds), None, {}
        self._sent_projections = None
        sections: dict[Space, dict[str, Section]] = defaultdict(dict)
        sites: dict[Space, list[Site]] = defaultdict(list)
        for peer_id, projections in received.items():
            for item in projections:
                sites[item.space] += item.sites
                if item.values.size:
                    sections[item.space][peer_id] = Section(item.values, item.mass)
        self._sites = {name: merge_sites([*known, *sites[name]], 1) for name, known in self._sites.items()}
        for name, align_values in self._aligners.items():
            self._sections[name], self._peer_fractions[name] = mix_sections(
                self._sections[name], sections[name], align_values
            )

    def couple_head(self, fit: HeadFit, labels: FloatArray) -> Matrix:
        row_count = self._count_contributed_rows(len(labels))
        harmonics = self.compute_harmonics(labels, len(fit.head))
        name: Space = "features" if harmonics is None else "harmonics"
        if name not in self._spaces:
            return fit.head.astype(np.float64)
        space, section = self._spaces[name], self._sections[name]
        basis = np.zeros((len(fit.head), space.rank)) if harmonics is None else resize_rows(harmonics.T, space.rank).T
        prior = None
        if section:
            self._anchor = update_anchor(self._anchor, section, self._aligners[name], self._is_anchor_useful)
            prior = space.build_prior(self._anchor.values, basis, fit.ridge)
        coupled = pull_head(fit, prior, row_count)
        self._is_anchor_useful = coupled.weight >= PARAMETERS.min_anchor_weight
        # A head that predicts no better than the mean target, as on random labels, contributes nothing.
        label_count = row_count * fit.compute_explained_variance() if row_count else 0
        if (label_count := self._join_quorum(name, label_count)) > 0:
            head, frame = coupled.contributed_head[:, :-1], section.values if section else None
            values = space.project_head(head, basis, frame, self._create_noise(head, section, label_count))
            self._sections[name] = add_contribution(section, values, label_count)
        if prior and self._context.antenna_peer_ids:
            coupled = pull_head(fit, prior._replace(penalty=PARAMETERS.antenna_strength * prior.penalty), 0)
        fractions = self._peer_fractions[name]
        self._link_weights = {peer_id: coupled.weight * fraction for peer_id, fraction in fractions.items()}
        if harmonics is None or not self._context.label_stalk or self._context.antenna_peer_ids:
            return coupled.head
        anchor = self._anchor.values if section and self._anchor else None
        return pull_toward_encoder_section(fit, basis, anchor, coupled.head)

    def couple_labels(self, labels: FloatArray) -> Matrix | None:
        section, row_count = self._sections["labels"], self._count_contributed_rows(len(labels))
        if self._context.label_stalk and row_count:
            contribution = self._context.label_stalk.compute_contribution(labels[:row_count])
            is_valid = contribution is not None and np.isfinite(contribution).all()
            if contribution is not None and is_valid and (label_count := self._join_quorum("labels", row_count)):
                aligned = self._align_labels(contribution, section.values) if section else None
                if aligned is None:
                    section, aligned = None, contribution
                section = self._sections["labels"] = add_contribution(section, aligned, label_count)
        return section.values if section else None

    def get_projections(self, peer_id: str) -> Sequence[Projection]:
        if self._sent_projections is None:
            sections = {item.space: item for item in self._list_projections()}
            self._sent_projections = []
            for name, sites in self._sites.items():
                if name in sections and get_quorum_label_count(sites):
                    self._sent_projections.append(sections[name]._replace(sites=sites))
                elif sites:
                    self._sent_projections.append(Projection(self._context.task, name, 1.0, np.zeros((0, 0)), sites))
        return self._sent_projections

    def get_link_weights(self) -> Mapping[str, float]:
        return self._link_weights

    def get_state(self) -> Sequence[Projection]:
        anchors = (
            [Projection(self._context.task, "anchor", self._anchor.mass, self._anchor.values)] if self._anchor else []
        )
        return self._list_projections() + anchors

    def _join_quorum(self, name: Space, label_count: float) -> float:
        """Count this node among the sites of a space, and return how many of its labels it may contribute."""
        if (label_count := min(label_count, PARAMETERS.max_mass)) > 0:
            own_site = Site(self._context.site_tag, math.ceil(label_count), 0)
            self._sites[name] = merge_sites([*self._sites[name], own_site])
        return min(label_count, get_quorum_label_count(self._sites[name]))

    def _list_projections(self) -> list[Projection]:
        if self._projections is None:
            self._projections = []
            for name, section in self._sections.items():
                if section:
                    values = self._rotate_section(name, section.values)
                    self._projections.append(Projection(self._context.task, name, section.mass, values))
        return self._projections

    def create_spaces(self, max_rank: int) -> dict[Space, LinkSpace]:
        """Return the spaces of heads. A section of more than `max_rank` rows does not fit in a message."""
        return {
            "features": FeatureSpace(min(PARAMETERS.subspace_rank, max_rank, self._context.embedding_size // 4)),
            "harmonics": HarmonicSpace(2 * min(SECTIONS.harmonic_count, max_rank // 2)),
        }

    def compute_harmonics(self, labels: FloatArray, output_count: int) -> Matrix | None:
        """Return the basis of the node's outputs for the space "harmonics", or None to use the space "features"."""
        label_stalk = self._context.label_stalk
        return label_stalk.compute_harmonics(labels, SECTIONS.harmonic_count) if label_stalk else None

    def _rotate_section(self, name: Space, values: Matrix) -> Matrix:
        """Return a uniformly random rotation of a head's section, since the node's own frame follows its outputs."""
        if name not in self._spaces:
            return values
        return self._spaces[name].align_section(values, self._create_rng(values).standard_normal(values.shape))

    def _create_rng(self, secret: Matrix) -> np.random.Generator:
        """Peers can derive the node's seed from its boot id, so the result also depends on `secret`."""
        digest = int.from_bytes(hashlib.blake2b(secret.tobytes()).digest())
        return np.random.default_rng([int(self._context.rng.integers(2**63)), digest])

    def _create_noise(self, head: Matrix, section: Section | None, label_count: float) -> Noise:
        mass = compute_contribution_mass(label_count)
        ratio = PARAMETERS.noise_ratio * math.sqrt(mass / (mass + (section.mass if section else 0)))
        return Noise(ratio, self._create_rng(head))

    def _align_head(self, name: Space, values: Matrix, frame: Matrix | None) -> Matrix | None:
        is_valid = values.shape[1] == self._context.embedding_size
        return self._spaces[name].align_section(values, frame) if is_valid else None

    def _align_labels(self, values: Matrix, frame: Matrix | None) -> Matrix | None:
        if self._context.label_stalk:
            return self._context.label_stalk.align_section(values, frame)
        return values if frame is None else None

    def _count_contributed_rows(self, row_count: int) -> int:
        least, growth = PARAMETERS.min_contribution_rows, PARAMETERS.contribution_growth
        if not self._has_links or row_count < least:
            return 0
        batch_count = 1 + math.floor(math.log(row_count / least, growth) + 1e-9)
        edges = [0, *(int(least * growth**index) for index in range(batch_count))]
        for stop, start in pairwise(reversed(edges)):
            # The frames of one scene look distinct by themselves, so the batch is counted with the older rows.
            step = math.ceil(stop / PARAMETERS.max_counted_rows)
            if (scene_count := self._context.count_scenes(slice(0, stop, step))) < PARAMETERS.min_scene_count:
                break
            if scene_count - self._context.count_scenes(slice(0, start, step)) >= PARAMETERS.min_batch_scene_count:
                return stop
        return 0
