"""The process that carries one clone stream from a donor through a chain of recipients.

The source relay runs beside the donor, and a member relay beside each recipient. Data passes from each relay
to the next. Each member has a control connection to the source, which alone decides the chain's order.
"""
