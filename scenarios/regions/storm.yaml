description: >
  The storm of limits/storm.yaml with servers in three regions, and sites in America, Europe and Asia that lose 0.5% of
  their packets. The warm-up lets the robots find their nearest region.
extends: ../limits/storm.yaml
live:
  warm_up: 45s
  robots: {packet_loss: 0.005}
  geography:
    regions:
      - {name: east, round_trips: {west: 65ms, europe: 85ms}}
      - {name: west, round_trips: {europe: 145ms}}
      - {name: europe}
    zones:
      - {share: 3, round_trips: {east: 30ms, west: 50ms, europe: 110ms}}
      - {share: 2, round_trips: {east: 95ms, west: 155ms, europe: 25ms}}
      - {share: 1, round_trips: {east: 190ms, west: 130ms, europe: 230ms}}
