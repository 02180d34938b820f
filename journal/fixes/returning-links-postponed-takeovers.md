# Returning links postponed takeovers without limit

- **Found by:** independent testing of the controllers and of client histories (model-run).
- **How it showed:** one restarting storage node delayed a takeover for 41 s. A gradual heal took over 12 s.
- **Cause:** each returning link restarted the limit, which was also above P5.
- **Fix:** a silent owner is excused for 8 s, counted while another node could serve. A first attempt counted from the start of the silence; the simulator showed that this expires during the outage itself.
- **Test:** `returning_links_do_not_postpone_takeover_beyond_ten_seconds`. On real processes the gap was 8.4 s.
- **Cost:** a heal whose links return over more than 8 s can move slots. The mock test that forbade moves for 10 s contradicted P5, and now forbids them for 8 s.
