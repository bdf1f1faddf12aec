# K55: scripts win a first-come drop

Closed without a change: the order of arrival is what `first_come` promises, a draw gives equal odds, and a drop of version 1 never recorded the sales that a list of winners would need.
