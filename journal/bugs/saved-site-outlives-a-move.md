# A saved site outlives a move, and Turkish capitals make a second site

A model that tested the stated sites found both.

A plant saves the site that each other plant stated on their last link, and that went before any declaration. So a plant that
was off while another moved took the fleet for one site, and passed `min_copies: 2`. Nothing says which word is the later, since
a declaration may be on an abandoned branch. While the two differ and the plant is not linked, it now counts for no site, and
the fleet for several. Cost: if it has in truth moved to the only other site, `min_copies` needs `min_sites: 1` until it is back.

`İ` is put into lower case as `i` and a dot, so `İZMİR` differed from `İzmir`. The dot is now left out.

Tests: `cases/sites/saved_site_outlives_a_move.py` and `site_in_turkish_capitals_counts_twice.py`.
