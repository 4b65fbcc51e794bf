# From the evidence to the order

## Gross harm after the promotion
