# A tab before a key escaped the guide's billing

**Found by** an independent test of the engines.

**How it showed.** With both nginx servers as the guide had them, `Authorization:<TAB>Bearer KEY` was served, and billed to nobody.

**Cause.** nginx keeps the tab, so the meter found no customer. The tap trims it, so the site saw a good key.

**Fix.** The meter refuses every POST in which it finds no customer.

**Cost.** A request with no customer's name gets nginx's own 401.

**Test.** `TestTheGuidesAPIGatewayDoesKeysLimitsAndBilling`.
